"""Block-wise training through a local cluster, with a check of every round's ledger."""

from contextlib import closing

from blockfed.demo.on_cluster import train_on_cluster


def run_on_cluster(federation, process_count=3):
    """Return the AUCs by round. Raises unless exactly the honest, fresh updates were counted."""
    names = {site.index: site.name for site in federation.sites}
    curve = []
    with closing(train_on_cluster(federation, process_count)) as results:
        for result in results:
            expected_updates = {
                (names[job.site_index], job.start_round - 1)
                for job in federation.jobs
                if job.submit_round == result.number
                and job.staleness <= federation.rounds.max_staleness
                and job.delta_scale == 1
            }
            counted_updates = {(u.site, u.base_version) for u in result.ledger.updates}
            if counted_updates != expected_updates:
                raise AssertionError(
                    f"round {result.number} omitted {expected_updates - counted_updates} and "
                    f"wrongly counted {counted_updates - expected_updates}; {result.refusals=}"
                )
            curve.append(result.aucs)
    return curve
