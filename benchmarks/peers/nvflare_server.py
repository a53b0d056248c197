"""NVIDIA FLARE's server components: the initial model, and a persistor that records rounds."""

import torch
import workload
from nvflare.app_common.abstract.model import ModelLearnableKey
from nvflare.app_common.app_constant import AppConstants
from nvflare.app_opt.pt.file_model_persistor import PTFileModelPersistor


class SyntheticModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        for name, tensor in workload.create_model(workload.load_settings()).items():
            self.register_buffer(name, torch.from_numpy(tensor))


class RecordingPersistor(PTFileModelPersistor):
    """Writes the standard checkpoint, then records the end of the round."""

    def __init__(self):
        super().__init__(
            model={"path": "nvflare_server.SyntheticModel"}, allow_numpy_conversion=False
        )

    def save_model(self, ml, fl_ctx):
        super().save_model(ml, fl_ctx)
        settings = workload.load_settings()
        round_number = fl_ctx.get_prop(AppConstants.CURRENT_ROUND) + 1
        workload.record_round(settings, round_number)
        if round_number == settings.round_count:
            workload.record_result(settings, ml[ModelLearnableKey.WEIGHTS])
