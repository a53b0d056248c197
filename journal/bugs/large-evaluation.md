# A large site's evaluation was left out of the mean

**Found by** an independent test of the documented limits, by a model. Three sites reported 0.9 on 20 examples and one 0.6 on 5,000. The mean was 0.9, although every report was acknowledged.

**Cause.** `summarize_reports` omitted each count above the limit at which an update only loses weight.

**Fix.** Such a report counts with the limit as its weight, which gives 0.604. Only a count that would refuse an update, over 1,000 times the largest other, is left out.

**Test.** `test_report_of_a_large_site_counts_with_a_limited_weight`.

The first attempt limited every count. A report with 10^12 examples then had 97% of the weight and decided the best version, which an existing test forbids. It cannot be refused instead, because it may be the first report.

**A count over 1,000 times the largest other.** An honest site with 50,000 examples beside three with 20 sends the same request as a site with 20 that counts tokens. The first needs nearly all of the weight, and the second must not get it, so no function of the reports is right for both. The site's updates are no independent evidence: it declares their counts too, and the guard refuses them at the same ratio. A neutral weight, such as the largest other count, gives 0.825 in the example above, which is right for the second site only, and it lets the faulty report in `tests/control/test_evaluation.py` change the best version. Only the operator knows, and `max_count_ratio` takes that knowledge. So the omission is no longer silent: a mean has `omitted_site_count`, which `version show` and `version compare` print.

That still omitted an honest site's true result, and hid the worst site. Now only a count that is also above 10^9, which no site's examples reach, is omitted. Any other report has the limited weight,
and each view that states omissions names that site. **Cost:** a site that counts pixels beside sites that count images now has about 97% of the weight, as one with a 999-fold count already had. The note names it, and `version exclude-report` removes it.
