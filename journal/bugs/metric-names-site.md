# A metric named a site

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The manual says that no metric names a site, but `blockfed_site_disagrees` had the name as a label, and the alert passed it on.

**Cause.** The alert was added after that sentence, and no test scraped a cluster in which it fired.

**Fix.** The metric has no label. `blockfed status` names the site. The name of the metric stays, so rules that 0.4.0 wrote still fire.

**Cost.** The alert needs one more command to find the site.

**Test.** `test_metric_of_the_alert_names_no_site`.
