/* One device's SGD steps of the peer workload, fused. See compiled_perceptron.py. */

#include <string.h>

enum { INPUTS = 33, UNITS = 32, OUTPUTS = 4, SAMPLES = 64, LANES = 8, VECTORS = UNITS / LANES };
typedef float vector __attribute__((vector_size(4 * LANES)));
typedef int mask __attribute__((vector_size(4 * LANES)));
/* One value per hidden unit. */
typedef vector row[VECTORS];

/* result[r] += sum over k of factors[r * r_stride + k * k_stride] * rows[k], for r < block. */
static inline __attribute__((always_inline)) void add_products(
    row *result, int block, const float *factors, int r_stride, int k_stride, row *rows, int count)
{
    row sums[3];
    for (int r = 0; r < block; r++)
        for (int v = 0; v < VECTORS; v++) sums[r][v] = result[r][v];
    for (int k = 0; k < count; k++)
        for (int r = 0; r < block; r++)
            for (int v = 0; v < VECTORS; v++)
                sums[r][v] += factors[r * r_stride + k * k_stride] * rows[k][v];
    for (int r = 0; r < block; r++)
        for (int v = 0; v < VECTORS; v++) result[r][v] = sums[r][v];
}

static void take_step(row *hidden, row *output, float *biases, const float *inputs, float scale)
{
    const float *targets = inputs + INPUTS * SAMPLES;
    row units[SAMPLES] = {0}, unit_steps[SAMPLES] = {0};
    float errors[OUTPUTS][SAMPLES];
    for (int s = 0; s < SAMPLES; s += 2)
        add_products(units + s, 2, inputs + s, 1, SAMPLES, hidden, INPUTS);
    for (int s = 0; s < SAMPLES; s++) {
        for (int v = 0; v < VECTORS; v++)
            units[s][v] = (vector)((mask)units[s][v] & (units[s][v] > 0));
        for (int o = 0; o < OUTPUTS; o++) {
            vector sum = {0};
            for (int v = 0; v < VECTORS; v++) sum += output[o][v] * units[s][v];
            sum += __builtin_shuffle(sum, (mask){4, 5, 6, 7, 0, 1, 2, 3});
            sum += __builtin_shuffle(sum, (mask){2, 3, 0, 1, 6, 7, 4, 5});
            errors[o][s] = scale * (targets[o * SAMPLES + s] - biases[o] - sum[0] - sum[1]);
        }
        add_products(unit_steps + s, 1, errors[0] + s, 0, SAMPLES, output, OUTPUTS);
        for (int v = 0; v < VECTORS; v++)
            unit_steps[s][v] = (vector)((mask)unit_steps[s][v] & (units[s][v] > 0));
    }
    for (int i = 0; i < INPUTS; i += 3)
        add_products(hidden + i, 3, inputs + i * SAMPLES, SAMPLES, 1, unit_steps, SAMPLES);
    for (int o = 0; o < OUTPUTS; o += 2)
        add_products(output + o, 2, errors[o], SAMPLES, 1, units, SAMPLES);
    for (int o = 0; o < OUTPUTS; o++)
        for (int s = 0; s < SAMPLES; s++) biases[o] += errors[o][s];
}

/* `parameters` is [unit, input], [output, unit] and [output]. `samples` is [step, row, sample]. */
void train_network(float *parameters, const float *samples, int step_count, float learning_rate)
{
    row hidden[INPUTS], output[OUTPUTS];
    float *upper = parameters + UNITS * INPUTS;
    for (int u = 0; u < UNITS; u++)
        for (int i = 0; i < INPUTS; i++) hidden[i][u / LANES][u % LANES] = parameters[u * INPUTS + i];
    memcpy(output, upper, sizeof output);
    for (int step = 0; step < step_count; step++)
        take_step(hidden, output, upper + OUTPUTS * UNITS,
                  samples + step * (INPUTS + OUTPUTS) * SAMPLES, 2 * learning_rate / OUTPUTS / SAMPLES);
    for (int u = 0; u < UNITS; u++)
        for (int i = 0; i < INPUTS; i++) parameters[u * INPUTS + i] = hidden[i][u / LANES][u % LANES];
    memcpy(upper, output, sizeof output);
}
