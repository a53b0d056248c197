"""An update, from its declaration to its acceptance."""
