"""Text from sites and other users, made safe for a terminal."""


def escape_text(text: str) -> str:
    """Replace each control character, line break included, with its escape sequence in Python."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
