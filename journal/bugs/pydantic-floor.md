# The oldest permitted pydantic crashed a command's JSON output

**Found by** a run of about 1,750 tests with the oldest permitted release of each dependency except PyTorch and Opacus, by a model.

**Symptom.** The mask service's list of sites raised `PydanticSerializationError` with `--json`.

**Cause.** Records defer the build of their serializers. Before pydantic 2.14, `to_json` fails for a record that was only ever
decoded inside another one. Releases 2.12.0, 2.12.5, 2.13.0 and 2.13.5 fail, and 2.14.0 works.

**Fix.** The floor is 2.14. A workaround in `print_json` would have missed the other callers of `to_json`. No other floor failed.

**Cost.** An environment with an older pydantic must upgrade it.

**Test.** `tests/cli/test_json_output.py`, which fails only with such a release.
