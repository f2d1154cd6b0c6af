"""Every constant of the time and memory models. docs/planning.md says how to measure them.

The defaults describe an x86 core with AVX-512 and the built-in forecaster.
journal/design/planning.md gives the source of each.
"""

from msgspec import Struct


class Costs(Struct, frozen=True, forbid_unknown_fields=True):
    # Nanoseconds of one core per parameter.
    gradient_ns_per_sample: float = 0.048  # Six operations at 125 GFLOP/s.
    gradient_ns_per_shard: float = 1.0  # Reading the weights.
    quantize_ns: float = 0.85  # Per shard.
    fingerprint_ns: float = 0.2  # Per shard.
    encode_ns: float = 0.2  # Per shard.
    apply_update_ns: float = 0.4
    decode_ns: float = 0.12  # Per message.
    sum_ns: float = 0.5  # Per sum: pack it at its relays, or unpack and add it at an owner.
    optimizer_ns: float = 3.0  # Includes the inverse rotation and the quantized update.
    save_ns: float = 2.5  # Packing and hashing.

    # Of `predict`, for one series: on any core, and in the process that writes the output.
    predict_ns_per_parameter: float = 0.0135
    predict_base_ns: float = 40_000
    predict_serial_ns: float = 4_000

    # Seconds of one core per shard that do not depend on the number of parameters.
    shard_base_seconds: float = 0.0065

    # Nanoseconds of one core, at each end of a connection.
    transfer_ns_per_byte: float = 1.3  # TLS and copies, in the thread that serves the connection.
    network_ns_per_byte: float = 0.0  # In the kernel or a tunnel, on any core, beyond loopback's.
    frame_ns: float = 45_000
    signature_ns: float = 130_000

    # Speedup per additional core.
    thread_efficiency: float = 0.67
    optimizer_max_speedup: float = 12.0  # Memory bandwidth limits a coordinator's passes.
    # The compute phase, divided by the time of a perfectly balanced schedule.
    schedule_overhead: float = 1.1
    speed_log_deviation: float = 0.0  # The standard deviation of ln(speed) among machines.
    frames_per_worker: float = 6.0  # At the leader, on the critical path.
    frames_per_copy: float = 3.0  # At the leader: the task, its report and the attestation.
    round_trips_per_step: float = 3.0  # Between the leader and a worker.
    local_round_trip_seconds: float = 0.001
    commit_seconds: float = 0.02  # The etcd transaction and the fsync calls of one save.
    # What a mean step takes beyond the modelled phases. The run on 480 workers had no such excess.
    fleet_delay_ns: float = 0.0  # Per parameter and worker beyond fitted_worker_count.
    fitted_worker_count: int = 48

    # Bytes per parameter.
    site_sum_bytes: float = 1.2
    state_bytes: float = 12  # Weights, two optimizer moments and error feedback.

    # Bytes for each sample of the forecaster's shard: of its window, and for each hidden unit.
    sample_bytes: float = 4000
    hidden_unit_bytes: float = 11

    # Bytes that a worker sends per step besides its coded message.
    control_bytes: float = 1500
    summary_bytes_per_parameter: float = 12 / 65536  # Per shard: a fingerprint and an energy.
    framing_overhead: float = 1.003  # TLS records and padding, as a factor.

    # Resident bytes that do not depend on the model.
    worker_base_bytes: float = 25e6
    torch_base_bytes: float = 250e6
    relay_base_bytes: float = 25e6
    coordinator_base_bytes: float = 200e6  # Includes etcd.
    leader_bytes_per_worker: float = 0.3e6
    relay_bytes_per_worker: float = 0.16e6  # For each worker that connects to it.
    etcd_disk_bytes: float = 200e6


COSTS = Costs()
