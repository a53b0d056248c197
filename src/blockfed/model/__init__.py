"""Configuration, schema, chunk layout and version records. No I/O."""
