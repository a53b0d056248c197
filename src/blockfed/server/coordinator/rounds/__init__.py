"""The steps that assign the chunks and commit a version."""
