"""The forward and backward passes. Every output stays near a weighted mean of the experts.

Each stage returns its results and a backward function. That function takes the gradients of those
results, stores those of the stage's parameters in `gradients`, and returns those of its arguments.
A matrix product never spans two rows, so that a row's result does not depend on its batch.
"""

from collections.abc import Callable, Collection
from functools import cache
from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.inputs import Inputs
from meshfl.learning.analog.parameters import (
    EXPERT_COUNT,
    HEAD_COUNT,
    MEAN_EXPERTS,
    MEAN_GATES,
    MEDIAN_GATES,
    OUTPUT_LAYER,
    SPREAD_COUNT,
)
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

MEAN, MEDIAN, LOWER, UPPER = range(4)
Gradients = dict[str, Floats]

_MISSING_LOGIT = -100
# Smaller weights would have no effect, and their products would be slow subnormal numbers.
_MIN_LOGIT = -25
# A quantile's distance from the median is between exp(-x) and exp(x) times the experts' spread.
_MAX_LOG_WIDTH = 3


class Stabilizers(NamedTuple):
    """Deviations from the exact gradient; journal/analog-network.md gives their gains."""

    # An example's gradient is scaled down until its norm at the output layer is at most this.
    max_norm: float = 1.0
    # Adds this multiple of the mean of -log(gate) to the loss. Without it, the first faulty
    # readings close most gates, and an expert behind a closed gate never learns.
    gate_penalty: float = 0.0


class _Heads(NamedTuple):
    # [row, lead, head]: weighted means of the analogs' loads, and mean distances from them.
    means: Floats
    spreads: Floats
    # [row, lead, channel]: the first head's mean of the pair states.
    summary: Floats


def apply_network(
    parameters: Parameters, inputs: Inputs
) -> tuple[Floats, Callable[[Floats, Floats, Collection[str], Stabilizers], Gradients]]:
    """Return [row, lead, output] in units of `inputs.scales`, and the backward function.

    The backward function takes the gradient of each row's loss by its result, a weight for each
    row, and the names of the required tensors. It returns the weighted sum of the rows' gradients.
    """
    gradients: Gradients = {}
    lead_states, pair_states, encoding_backward = _encode_inputs(parameters, gradients, inputs)
    heads, attention_backward = _attend_to_analogs(parameters, gradients, inputs, pair_states)
    experts = np.concatenate([heads.means, inputs.simple_experts], -1)
    units = inputs.units[:, None, None]
    spreads = heads.spreads / units + 0.05
    first_spreads = units * spreads[..., :1]
    differences = (experts[..., 1:] - experts[..., :1]) / first_spreads
    features = [np.arcsinh(differences), np.log(spreads), lead_states, heads.summary]
    state, input_backward = apply_layer(
        parameters, gradients, "input", np.concatenate(features, -1)
    )
    state, hidden_backward = apply_layer(parameters, gradients, "hidden", state)
    controls, output_backward = apply_layer(parameters, gradients, "output", state, is_linear=True)
    loads, mixture_backward = _mix_experts(controls, experts, heads.spreads[..., 0], units[..., 0])

    def backward(
        d_loads: Floats, weights: Floats, names: Collection[str], stabilizers: Stabilizers
    ) -> Gradients:
        d_controls, d_experts, d_first_spreads = mixture_backward(d_loads * np.cosh(loads))
        norms = np.linalg.norm(d_controls, axis=(1, 2))
        factors = (weights / np.maximum(norms / stabilizers.max_norm, 1))[:, None, None]
        d_controls *= factors
        d_experts *= factors
        d_first_spreads *= factors[..., 0]
        penalty = stabilizers.gate_penalty * float(weights.mean()) / controls.shape[1]
        for part in MEAN_GATES, MEDIAN_GATES:
            gates = compute_softmax(controls[..., part], -1)
            d_controls[..., part] += penalty * (gates - 1 / gates.shape[-1])
        d_state = output_backward(d_controls)
        if not set(names) <= set(OUTPUT_LAYER):
            splits = np.cumsum([EXPERT_COUNT - 1, SPREAD_COUNT, lead_states.shape[-1]])
            d_differences, d_spreads, d_lead_states, d_summary = np.split(
                input_backward(hidden_backward(d_state)), splits, -1
            )
            d_differences /= np.sqrt(1 + differences**2) * first_spreads
            d_experts[..., 1:] += d_differences
            d_experts[..., 0] -= d_differences.sum(-1)
            d_spreads /= spreads * units
            d_spreads[..., 0] += d_first_spreads - np.vecdot(d_differences, differences)
            d_heads = _Heads(d_experts[..., :HEAD_COUNT], d_spreads, d_summary)
            encoding_backward(d_lead_states, attention_backward(d_heads, penalty))
        return {name: gradients[name] for name in names}

    return np.sinh(loads), backward


def apply_layer(
    parameters: Parameters, gradients: Gradients, name: str, values: Floats, is_linear: bool = False
) -> tuple[Floats, Callable[[Floats], Floats]]:
    """Transform the last axis of `values`, and apply the activation unless `is_linear`."""
    outputs = values @ parameters[name]
    outputs += parameters[f"{name}_bias"]
    if not is_linear:
        # A sigmoid approximation of GELU. With a rectifier, a fifth of the units stop learning.
        gates = np.tanh(0.85 * outputs)
        gates += 1
        gates /= 2
        outputs *= gates

    def backward(d_outputs: Floats) -> Floats:
        if not is_linear:
            d_outputs = d_outputs * (gates + 1.7 * outputs * (1 - gates))
        d_outputs = d_outputs.reshape(-1, outputs.shape[-1])
        gradients[name] = values.reshape(len(d_outputs), -1).T @ d_outputs
        gradients[f"{name}_bias"] = d_outputs.sum(0)
        return np.asarray(d_outputs @ parameters[name].T).reshape(values.shape)

    return outputs, backward


def _encode_inputs(
    parameters: Parameters, gradients: Gradients, inputs: Inputs
) -> tuple[Floats, Floats, Callable[[Floats, Floats], None]]:
    """Return the states of the leads, and those of the pairs: [row, lead, channel, analog]."""
    embeddings, analog_backward = apply_layer(
        parameters, gradients, "analog", inputs.analog_features.mT
    )
    # The mean over the analogs tells each one how well the others match the newest loads.
    context = inputs.analog_weights[:, None] @ embeddings
    features = [inputs.lead_features, context.repeat(inputs.lead_features.shape[1], 1)]
    lead_states, lead_backward = apply_layer(
        parameters, gradients, "lead", np.concatenate(features, -1)
    )
    queries, query_backward = apply_layer(
        parameters, gradients, "query", lead_states, is_linear=True
    )
    pair_states = np.ascontiguousarray(parameters["pair"].T) @ inputs.pair_features
    pair_states += (parameters["key"].T @ embeddings.mT)[:, None]
    pair_states += queries[..., None]
    # np.maximum with a scalar takes three times as long.
    pair_states.clip(0, np.inf, out=pair_states)

    def backward(d_lead_states: Floats, d_pair_states: Floats) -> None:
        d_pair_states *= pair_states > 0
        gradients["pair"] = _sum_products(inputs.pair_features, d_pair_states)
        d_keys = d_pair_states.sum(1)
        gradients["key"] = _sum_products(embeddings.mT, d_keys)
        d_queries = d_pair_states @ np.ones(d_pair_states.shape[-1], d_pair_states.dtype)
        d_features = lead_backward(d_lead_states + query_backward(d_queries))
        d_context = d_features[..., -context.shape[-1] :].sum(1, keepdims=True)
        d_embeddings = d_keys.mT @ parameters["key"].T
        analog_backward(d_embeddings + inputs.analog_weights[..., None] * d_context)

    return lead_states, pair_states, backward


def _attend_to_analogs(
    parameters: Parameters, gradients: Gradients, inputs: Inputs, pair_states: Floats
) -> tuple[_Heads, Callable[[_Heads, float], Floats]]:
    logits = np.ascontiguousarray(parameters["attention"].T) @ pair_states
    head_logits = logits[:, :, :HEAD_COUNT] + _MISSING_LOGIT * inputs.pair_features[:, :, -1:]
    row_count, lead_count, _, analog_count = logits.shape
    # [row, lead, pair of heads, adjusted or unchanged, analog]
    weights = compute_softmax(head_logits, -1).reshape(row_count, lead_count, -1, 2, analog_count)
    form_weights = compute_softmax(logits[:, :, HEAD_COUNT:], -2)
    adjusted = np.einsum("rlfa,rlfa->rla", form_weights, inputs.forms)
    values = np.stack([adjusted, inputs.forms[:, :, 0]], 2)
    means = np.vecdot(weights[:, :, :-1], values[:, :, None])
    deviations = values[:, :, None] - means[..., None]
    distances = np.abs(deviations)
    spreads = np.vecdot(weights[:, :, :-1], distances)
    linear_values = np.sinh(values)
    linear_means = np.vecdot(weights[:, :, -1], linear_values)
    heads = _Heads(
        np.concatenate([means.reshape(row_count, lead_count, -1), np.arcsinh(linear_means)], -1),
        spreads.reshape(row_count, lead_count, -1),
        (pair_states @ weights[:, :, 0, 0, :, None])[..., 0],
    )

    def backward(d_heads: _Heads, penalty: float) -> Floats:
        d_spreads = d_heads.spreads.reshape(spreads.shape)[..., None]
        d_deviations = d_spreads * weights[:, :, :-1] * np.sign(deviations)
        d_means = d_heads.means[..., :-2].reshape(means.shape) - d_deviations.sum(-1)
        d_linear_means = (d_heads.means[..., -2:] / np.sqrt(1 + linear_means**2))[..., None]
        d_weights = np.empty_like(weights)
        d_weights[:, :, :-1] = d_means[..., None] * deviations + d_spreads * distances
        d_weights[:, :, -1] = d_linear_means * linear_values
        d_weights[:, :, 0, 0] += (d_heads.summary[:, :, None] @ pair_states)[:, :, 0]
        d_values = d_deviations[:, :, :, 0] + d_means[..., :1] * weights[:, :, :-1, 0]
        d_adjusted = d_values.sum(2)
        d_adjusted += d_linear_means[:, :, 0] * weights[:, :, -1, 0] * np.cosh(adjusted)
        d_forms = form_weights * (inputs.forms - adjusted[:, :, None]) * d_adjusted[:, :, None]
        d_forms += penalty / analog_count * (form_weights - 1 / form_weights.shape[2])
        # Appending the first head's weights lets one product also propagate the summary.
        d_logits = np.concatenate(
            [
                propagate_softmax(weights, d_weights).reshape(head_logits.shape),
                d_forms,
                weights[:, :, :1, 0],
            ],
            2,
        )
        gradients["attention"] = _sum_products(pair_states, d_logits)[:, :-1]
        matrix = parameters["attention"]
        matrices = np.broadcast_to(matrix, (row_count, lead_count, *matrix.shape))
        return np.asarray(np.concatenate([matrices, d_heads.summary[..., None]], -1) @ d_logits)

    return heads, backward


def _mix_experts(
    controls: Floats, experts: Floats, spreads: Floats, units: Floats
) -> tuple[Floats, Callable[[Floats], tuple[Floats, Floats, Floats]]]:
    """Return the compressed outputs, [row, lead, output], from the results of the output layer."""
    gates = compute_softmax(controls[..., MEDIAN_GATES], -1)
    center = np.vecdot(gates, experts)
    deviations = experts - center[..., None]
    width = np.tanh(np.vecdot(gates, np.abs(deviations)) + spreads / 2 + units / 20)
    offsets = np.tanh(controls[..., :4] / _MAX_LOG_WIDTH)
    # The distance of each output from its center, in widths.
    shifts = 2 * offsets
    shifts[..., LOWER:] = np.exp(_MAX_LOG_WIDTH * offsets[..., LOWER:])
    shifts[..., LOWER] *= -1
    loads = width[..., None] * shifts
    loads[..., MEDIAN] += center
    loads[..., LOWER:] += loads[..., MEDIAN, None]
    mean_gates = compute_softmax(controls[..., MEAN_GATES], -1)
    # Indexing would give a memory layout, and so a rounding, that depends on the number of rows.
    mean_experts = np.concatenate([loads[..., MEDIAN, None], experts.take(MEAN_EXPERTS, -1)], -1)
    loads[..., MEAN] += np.vecdot(mean_gates, mean_experts)

    def backward(d_loads: Floats) -> tuple[Floats, Floats, Floats]:
        d_controls = np.empty_like(controls)
        d_mean = d_loads[..., MEAN, None]
        d_controls[..., MEAN_GATES] = propagate_softmax(mean_gates, d_mean * mean_experts)
        d_mean_experts = d_mean * mean_gates
        d_loads[..., MEDIAN] += d_loads[..., LOWER] + d_loads[..., UPPER] + d_mean_experts[..., 0]
        slopes = np.full_like(shifts, 2 / _MAX_LOG_WIDTH)
        slopes[..., LOWER:] = shifts[..., LOWER:]
        d_controls[..., :4] = d_loads * width[..., None] * slopes * (1 - offsets**2)
        d_width = (np.vecdot(d_loads, shifts) * (1 - width**2))[..., None]
        d_deviations = d_width * gates * np.sign(deviations)
        d_center = d_loads[..., MEDIAN, None] - d_deviations.sum(-1, keepdims=True)
        d_gates = d_center * deviations + d_width * np.abs(deviations)
        d_controls[..., MEDIAN_GATES] = propagate_softmax(gates, d_gates)
        d_experts = d_deviations + d_center * gates
        d_experts[..., MEAN_EXPERTS] += d_mean_experts[..., 1:]
        return d_controls, d_experts, d_width[..., 0] / 2

    return loads, backward


def compute_softmax(logits: Floats, axis: int) -> Floats:
    weights = logits - logits.max(axis, keepdims=True)
    np.exp(weights.clip(_MIN_LOGIT, 0, out=weights), out=weights)
    ones = _get_ones(weights.shape[axis], weights.dtype)
    weights /= (weights @ ones)[..., None] if axis == -1 else (ones @ weights)[..., None, :]
    return np.asarray(weights)


@cache
def _get_ones(size: int, dtype: np.dtype[np.float32]) -> Floats:
    return np.ones(size, dtype)


def propagate_softmax(weights: Floats, d_weights: Floats) -> Floats:
    """Return the gradient of the logits of a softmax over the last axis."""
    return np.asarray(weights * (d_weights - np.vecdot(weights, d_weights)[..., None]))


def _sum_products(values: Floats, d_outputs: Floats) -> Floats:
    """Return the gradient of a matrix that maps [..., input, analog] to [..., output, analog]."""
    products = values @ d_outputs.mT
    return np.asarray(products.reshape(-1, *products.shape[-2:]).sum(0))
