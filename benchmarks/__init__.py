"""A regular package, so that it precedes the `benchmarks` package that Opacus installs."""
