"""The default model with a harmful network in every version, which validation cannot notice."""

from meshfl.learning.analog.network import MEDIAN
from meshfl.learning.refined import RefinedLinearModel


class FalseAdapterModel(RefinedLinearModel):
    def build_network_parameters(self, parameters):
        network = super().build_network_parameters(parameters)
        bias = network["output_bias"].copy()
        bias[MEDIAN] += 5
        return {**network, "output_bias": bias}
