"""The commands that publish, sign, approve and run training code."""
