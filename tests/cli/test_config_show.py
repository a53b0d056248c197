from blockfed.cli.settings import _print_settings
from blockfed.model.config import Settings, TrainingConfig


def test_settings_include_the_training_table(capsys):
    _print_settings(Settings(training=TrainingConfig(max_local_epochs=3)), as_json=False)

    assert "training.max_local_epochs = 3" in capsys.readouterr().out
