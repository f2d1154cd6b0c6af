"""The forecaster's float32 gradient on a GPU, with the bits of Network.compute_gradient.

The host computes the inputs, the loss and the embedding's rows with the Network's own code. It
waits for the device only where a result selects the next kernel.
"""

from functools import partial
from math import prod, sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native import branches as host_kernels
from gradcode.gpu.kernels import SQUARE_SUM_COUNT, THREAD_COUNT
from gradcode.gpu.operations import compute_layer, create_linear_grid, sum_row_squares
from gradcode.gpu.staging import StagingBuffers
from gradcode.gpu.stream import DeviceArray, Stream
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster import branches
from gradcode.tasks.forecaster.features import ForecastBatch
from gradcode.tasks.forecaster.network import EMBEDDING_MULTIPLIER, Network


def split_dense_matrices(network: Network, vector: DeviceArray) -> dict[str, DeviceArray]:
    """Like Network.split_weights, without the embedding."""
    matrices, offset = {}, 0
    for name, shape in network.shapes.items():
        if name != "embedding":
            matrices[name] = vector[offset : offset + prod(shape)].reshape(shape)
            offset += prod(shape)
    return matrices


class DeviceWeights:
    """One version's matrices on the device, and the sums of squares that find its ties."""

    def __init__(self, stream: Stream, network: Network) -> None:
        self._stream, self._network = stream, network
        self._vector = stream.allocate_array((network.regions[0].size,))
        self.matrices = split_dense_matrices(network, self._vector)
        self.up_row_energies: list[float] = []  # The mean of each block, times its multiplier's.
        self.input_row_energy = self.output_energy = 0.0
        self._fused_matrix: DeviceArray | None = None

    def upload_weights(self, weights: FloatArray, staging: StagingBuffers) -> None:
        stream, network = self._stream, self._network
        staging.upload_vector(weights[: len(self._vector)], self._vector)
        self._fused_matrix, self.up_row_energies, multiplier = None, [], network.block_multiplier
        for block in range(network.architecture.block_count):
            sums = stream.download_array(sum_row_squares(stream, self.matrices[f"block{block}.up"]))
            self.up_row_energies.append(multiplier * multiplier * sums.cumsum()[-1] / len(sums))
        matrices, multiplier = network.split_weights(weights), network.output_multiplier
        (energy,) = host_kernels.sum_row_squares(matrices["output"].reshape(1, -1))
        self.output_energy = multiplier * multiplier * energy
        sums = host_kernels.sum_row_squares(matrices["input"])
        self.input_row_energy = sums.cumsum()[-1] / len(sums)

    def get_fused_matrix(self) -> DeviceArray:
        """Return the operand of UpProducts.activate_fused."""
        if self._fused_matrix is None:
            operands = self.matrices["input"], self.matrices["block0.up"]
            self._fused_matrix = compute_layer(self._stream, *operands)
        return self._fused_matrix


class GradientPass:
    """Computes one gradient. The embedding is read from the host's weights."""

    def __init__(
        self,
        stream: Stream,
        network: Network,
        weights: DeviceWeights,
        embedding: FloatArray,
        batch: ForecastBatch,
    ) -> None:
        self._stream, self._network, self._weights = stream, network, weights
        self._embedding, self._batch, self._matrices = embedding, batch, weights.matrices
        self._block_count = network.architecture.block_count
        self._tolerance = branches.TIE_TOLERANCE * sqrt(network.sum_depth)
        self._multiply = partial(compute_layer, stream)
        self._states: list[DeviceArray] = []  # The input of each block and of the output matrix.
        self._hiddens: list[DeviceArray] = []
        self._float64_hiddens: list[DeviceArray] = []
        self._block_ties: list[tuple[NDArray[np.int64], DeviceArray]] = []  # Samples and `Tie`s.

    def compute_gradient(
        self, dense_gradient: DeviceArray, embedding_gradient: DeviceArray, batch_size: int
    ) -> float:
        """Enqueue the writes of both vectors, set the cancellation meter and return the loss."""
        stream, network = self._stream, self._network
        host_inputs, min_energies = network.create_inputs(self._embedding, self._batch), None
        inputs = stream.upload_array(host_inputs)
        if network.fuses_input_layer(len(inputs)):
            sums = host_kernels.sum_row_squares(host_inputs)
            min_energies = stream.upload_array(self._weights.input_row_energy * sums)
        outputs, tie_rows, is_tie = self._run_forward(inputs, min_energies)
        targets, has_target = network.expand_targets(self._batch)
        term_energies = self._weights.output_energy * self._state_energies[-1]
        output_ties = branches.find_output_ties(
            self._tolerance, term_energies, outputs, targets, has_target
        )
        is_above, samples = outputs > targets, output_ties.rows
        if len(samples) or len(tie_rows):
            is_above[samples] = self._resolve_ties(tie_rows, is_tie, samples) > targets[samples]
        slopes, loss = network.compute_slopes(outputs - targets, is_above, has_target, batch_size)
        self._run_backward(inputs, slopes, dense_gradient, embedding_gradient)
        return loss

    def _run_forward(
        self, inputs: DeviceArray, min_energies: DeviceArray | None
    ) -> tuple[FloatArray, NDArray, NDArray[np.bool_]]:
        """Return the outputs, the rows of [block * sample, unit] with ties, and their flags.

        With min_energies, of the first state's rows, block 0 is fused with the input layer.
        """
        stream, network, matrices = self._stream, self._network, self._matrices
        sample_count, block_count = len(inputs), self._block_count
        hidden_width = network.architecture.hidden_width
        # The sums of squares of each state, then the tie counts of each block.
        statistics = stream.allocate_array((2 * block_count + 1, sample_count), np.float64)
        flags = stream.allocate_array((block_count * sample_count, hidden_width), bool)
        self._states.append(state := self._multiply(inputs, matrices["input"]))
        for block, row_energy in enumerate(self._weights.up_row_energies):
            energies = sum_row_squares(stream, state, statistics[block:])
            up, down = matrices[f"block{block}.up"], matrices[f"block{block}.down"]
            operands = (
                (state, up) if min_energies is None else (inputs, self._weights.get_fused_matrix())
            )
            hidden = self._multiply(*operands, multiplier=network.block_multiplier)
            stream.launch_kernel(
                "rectify_rows",
                (sample_count, 1),
                SQUARE_SUM_COUNT,
                *(hidden, hidden_width, energies, min_energies, row_energy, self._tolerance),
                *(statistics[block_count + 1 + block :], flags[block * sample_count :]),
            )
            min_energies = None
            self._hiddens.append(hidden)
            self._states.append(state := self._multiply(hidden, down, addend=state))
        sum_row_squares(stream, state, statistics[block_count:])
        outputs = self._multiply(state, matrices["output"], multiplier=network.output_multiplier)
        self._state_energies, counts = np.split(
            stream.download_array(statistics), [block_count + 1]
        )
        tie_rows = np.flatnonzero(counts)
        is_tie = stream.allocate_array((len(tie_rows), hidden_width), bool)
        if len(tie_rows):
            arguments = flags, stream.upload_array(tie_rows), hidden_width, is_tie
            stream.launch_kernel("gather_rows", (len(tie_rows), 1), THREAD_COUNT, *arguments)
        return stream.download_array(outputs), tie_rows, stream.download_array(is_tie)

    def _resolve_ties(
        self, tie_rows: NDArray, is_tie: NDArray[np.bool_], output_samples: NDArray
    ) -> NDArray[np.float64]:
        """Enqueue the float64 pass of all samples with a tie. Return those of output_samples."""
        stream, network, matrices = self._stream, self._network, self._matrices
        indexes, units = np.divmod(np.flatnonzero(is_tie), is_tie.shape[1])
        blocks, tie_samples = np.divmod(tie_rows[indexes], len(self._batch.series))
        last_layers = np.full(len(self._batch.series), -1)
        np.maximum.at(last_layers, tie_samples, blocks)
        last_layers[output_samples] = self._block_count
        # In this order, each layer needs a prefix of the samples.
        samples = np.argsort(-last_layers, kind="stable")
        counts = [int(np.sum(last_layers >= layer)) for layer in range(self._block_count + 1)]
        rows = np.column_stack([tie_samples, units, np.argsort(samples)[tie_samples]])
        ties, bounds = stream.upload_array(rows), blocks.searchsorted(range(len(counts))).tolist()
        for part in map(slice, bounds, bounds[1:]):
            self._block_ties.append((tie_samples[part], ties[part]))
        inputs = network.create_float64_inputs(self._embedding, self._batch, samples[: counts[0]])
        multiplier = network.input_multiplier
        state = self._multiply(
            stream.upload_array(inputs), matrices["input"], multiplier=multiplier
        )
        for block, count in enumerate(counts[1:]):
            up, down = matrices[f"block{block}.up"], matrices[f"block{block}.down"]
            hidden = self._multiply(state, up, multiplier=network.block_multiplier, relu=True)
            self._float64_hiddens.append(hidden)
            if not count:
                return np.empty((0, matrices["output"].shape[1]))
            state = self._multiply(hidden[:count], down, addend=state)
        outputs = self._multiply(state, matrices["output"], multiplier=network.output_multiplier)
        return stream.download_array(outputs)

    def _correct_ties(
        self, block: int, state_gradient: DeviceArray, hidden_gradient: DeviceArray
    ) -> None:
        """Like BranchResolver.correct_hidden_gradient with a jump_limit of zero."""
        if not (self._block_ties and len(self._block_ties[block][0])):
            return
        stream, (samples, ties) = self._stream, self._block_ties[block]
        down, jumps = (
            self._matrices[f"block{block}.down"],
            stream.allocate_array(samples.shape, "d"),
        )
        arguments = ties, down, state_gradient, down.shape[1], self._network.block_multiplier, jumps
        stream.launch_kernel("compute_jumps", (len(ties), 1), THREAD_COUNT, *arguments)
        energies = self._state_energies[block]
        with np.errstate(invalid="ignore"):
            if not (energies[samples] * np.square(stream.download_array(jumps))).any():
                sums = sum_row_squares(stream, hidden_gradient[: len(energies) // 4 + 1])
                if np.isfinite(energies[: len(sums)] * stream.download_array(sums)).all():
                    return
        stream.launch_kernel(
            "correct_ties",
            create_linear_grid(len(ties)),
            THREAD_COUNT,
            *(ties, len(ties), jumps, self._float64_hiddens[block], len(down), hidden_gradient),
        )

    def _run_backward(
        self,
        inputs: DeviceArray,
        slopes: FloatArray,
        dense_gradient: DeviceArray,
        embedding_gradient: DeviceArray,
    ) -> None:
        stream, network, matrices = self._stream, self._network, self._matrices
        gradients, multiplier = (
            split_dense_matrices(network, dense_gradient),
            network.block_multiplier,
        )
        device_slopes = stream.upload_array(slopes)
        self._multiply(self._states[-1].T, device_slopes, gradients["output"])
        output_energies = sum_row_squares(stream, gradients["output"])
        state_gradient, factors = self._multiply(device_slopes, matrices["output"].T), {}
        for block in reversed(range(self._block_count)):
            up, down, hidden = f"block{block}.up", f"block{block}.down", self._hiddens[block]
            operands = state_gradient, matrices[down].T
            hidden_gradient = self._multiply(*operands, multiplier=multiplier, mask=hidden)
            self._correct_ties(block, state_gradient, hidden_gradient)
            factors[down] = hidden, state_gradient
            factors[up] = self._states[block], hidden_gradient
            state_gradient = self._multiply(hidden_gradient, matrices[up].T, addend=state_gradient)
        factors["input"] = inputs, state_gradient
        embedding_rows = self._compute_embedding_rows(state_gradient)
        gradient_energies = stream.download_array(output_energies)
        # The host does the rest during these products.
        for name, (left, right) in factors.items():
            self._multiply(left.T, right, gradients[name])
        meter = network.cancellation_meter
        meter.measure_output_energies(self._state_energies[-1], slopes, gradient_energies)
        for operands in factors.values() if meter.max_term_rms else ():
            meter.measure_product(*map(stream.download_array, operands))
        if embedding_rows is not None:
            meter.measure_embedding(embedding_rows)
            self._write_embedding_gradient(embedding_rows, embedding_gradient)

    def _compute_embedding_rows(self, state_gradient: DeviceArray) -> FloatArray | None:
        if not (width := self._network.architecture.embedding_width):
            return None
        operands = state_gradient, self._matrices["input"][-width:].T
        multiplier = self._network.input_multiplier * EMBEDDING_MULTIPLIER
        return self._stream.download_array(self._multiply(*operands, multiplier=multiplier))

    def _write_embedding_gradient(self, rows: FloatArray, gradient: DeviceArray) -> None:
        stream, width = self._stream, rows.shape[1]
        cells = self._batch.series[:, None] % len(self._embedding) * width + np.arange(width)
        indexes, inverse = np.unique(cells.reshape(-1), return_inverse=True)
        sums = np.zeros(len(indexes), np.float32)
        np.add.at(sums, inverse, rows.reshape(-1))
        stream.fill_zeros(gradient)
        arguments = stream.upload_array(sums), stream.upload_array(indexes), len(sums), gradient
        stream.launch_kernel(
            "scatter_values", create_linear_grid(len(sums)), THREAD_COUNT, *arguments
        )
