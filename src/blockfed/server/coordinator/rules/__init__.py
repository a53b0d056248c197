"""The decisions about updates and rounds. No module here does I/O."""
