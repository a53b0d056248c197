"""Optimizers that hold a copy of the weights, each with the interface of `torch.optim.SGD`."""

from types import SimpleNamespace

import pytest
import torch
from torch import distributed, nn


class MasterWeights:
    """SGD on float32 copies, which overwrite the parameters after each step."""

    def __init__(self, parameters, lr):
        self.parameters = list(parameters)
        self.masters = [nn.Parameter(value.detach().float().clone()) for value in self.parameters]
        self.optimizer = torch.optim.SGD(self.masters, lr=lr)

    @torch.no_grad()
    def step(self):
        for parameter, master in zip(self.parameters, self.masters, strict=True):
            master.grad = parameter.grad.float()
        self.optimizer.step()
        for parameter, master in zip(self.parameters, self.masters, strict=True):
            parameter.copy_(master)


class FlatMasterWeights:
    def __init__(self, parameters, lr):
        self.parameters = list(parameters)
        self.master = nn.Parameter(nn.utils.parameters_to_vector(self.parameters).float())
        self.optimizer = torch.optim.SGD([self.master], lr=lr)

    @torch.no_grad()
    def step(self):
        self.master.grad = torch.cat([value.grad.flatten() for value in self.parameters]).float()
        self.optimizer.step()
        segments = self.master.split([value.numel() for value in self.parameters])
        for parameter, segment in zip(self.parameters, segments, strict=True):
            parameter.copy_(segment.view_as(parameter))


class PartitionedMasterWeights:
    """Has the layout, attributes and steps of DeepSpeed's ZeRO. Matrices have their own group."""

    def __init__(self, parameters, create_optimizer):
        is_distributed, parameters = distributed.is_initialized(), list(parameters)
        self.rank = distributed.get_rank() if is_distributed else 0
        self.rank_count = distributed.get_world_size() if is_distributed else 1
        self.groups = [[x for x in parameters if (x.ndim > 1) == flag] for flag in (True, False)]
        self.buffers = [nn.utils.parameters_to_vector(group).detach() for group in self.groups]
        masters = list(map(self._link_partition, self.groups, self.buffers))
        self.optimizer = create_optimizer([{"params": [master]} for master in masters])

    def _link_partition(self, group, buffer):
        nn.utils.vector_to_parameters(buffer, group)
        master = buffer.chunk(self.rank_count)[self.rank].clone()
        for parameter in group:
            start = parameter.storage_offset() - self.rank * len(master)
            fragment = master[max(start, 0) : max(start + parameter.numel(), 0)]
            address = SimpleNamespace(start=max(-start, 0))
            mapping = SimpleNamespace(
                lp_fragment_address=address, hp_fragment=fragment, optim_fragment=None
            )
            parameter._hp_mapping = mapping if len(fragment) else None
        return master

    def zero_grad(self):
        for parameter in (x for group in self.groups for x in group):
            parameter.grad = torch.zeros_like(parameter)

    def step(self):
        optimizer_groups = self.optimizer.param_groups
        for group, buffer, entry in zip(self.groups, self.buffers, optimizer_groups, strict=True):
            (master,), gradient = entry["params"], torch.cat([x.grad.flatten() for x in group])
            if self.rank_count > 1:
                distributed.all_reduce(gradient)
            master.grad = gradient.chunk(self.rank_count)[self.rank] / self.rank_count
            self.optimizer.param_groups = [entry]
            self.optimizer.step()
            if self.rank_count > 1:
                distributed.all_gather(list(buffer.chunk(self.rank_count)), master)
            else:
                buffer.copy_(master)
        self.optimizer.param_groups = optimizer_groups


class HiddenLookahead(torch.optim.SGD):
    """The slow weights are outside `state`, where the adapter cannot find them."""

    def __init__(self, parameters, lr, period=3, alpha=0.5):
        super().__init__(parameters, lr=lr)
        self.slow_weights = {key: key.detach().clone() for key in self.param_groups[0]["params"]}
        self.period, self.alpha, self.step_count = period, alpha, 0

    def step(self, closure=None):
        loss = super().step(closure)
        self.step_count += 1
        if self.step_count % self.period == 0:
            for parameter, slow_weight in self.slow_weights.items():
                parameter.data.copy_(slow_weight.lerp_(parameter.data, self.alpha))
        return loss


class ManualSGD:
    """Calls no optimizer hook."""

    def __init__(self, parameters, lr):
        self.parameters, self.lr = list(parameters), lr

    def step(self):
        for parameter in self.parameters:
            parameter.data.sub_(parameter.grad, alpha=self.lr)


class Lookahead(HiddenLookahead):
    """The slow weights are in `state`, under the key that timm uses."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, lr)
        for parameter, slow_weight in self.slow_weights.items():
            self.state[parameter]["lookahead_slow_buff"] = slow_weight


def create_schedule_free(parameters, lr):
    optimizer = pytest.importorskip("schedulefree").SGDScheduleFree(parameters, lr=lr)
    optimizer.train()
    return optimizer
