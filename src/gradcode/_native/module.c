/* Python bindings: check every bound, release the GIL and call the selected kernels.
   kernels.pyi documents the arguments. Callers check element types and alignment. */
#include "binding.h"
#include "branch_bindings.h"
#include "codec_bindings.h"
#include "layer_bindings.h"
#include "level_bindings.h"
#include "masked_float_bindings.h"
#include "matrix_bindings.h"
#include "screening_bindings.h"

static const char* instruction_set;

#define ALLOCATE_SCRATCH()                                                     \
  if (!(resources.memory = aligned_alloc(64, SCRATCH_LENGTH * sizeof(float)))) \
  return PyErr_NoMemory()

static int is_valid_prime(int prime) { return 53 <= prime && prime <= 4093; }

/* Complete code from its inputs and coefficients, and return the size of a message, or -1. */
static long prepare_code(Code* code, Resources* resources, PyObject* inputs, long length) {
  Py_buffer* coefficients = &resources->views[0];
  if (!is_valid_prime(code->prime) || code->stripe_count < 1 || code->stripe_count > 4096)
    return -1;
  if (length < 0 || length > 1L << 40 || length % BLOCK_LENGTH) return -1;
  code->coefficients = coefficients->buf;
  for (long i = 0; i < coefficients->len / 4; i++)
    if (labs(code->coefficients[i]) > code->prime / 2) return -1;
  code->symbol_bits = 32 - __builtin_clz(code->prime);
  code->vector_block_count = length / BLOCK_LENGTH;
  long block_count = (code->vector_block_count + code->stripe_count - 1) / code->stripe_count;
  if (code->start < 0 || code->stop > block_count) return -1;

  code->input_count = PyTuple_Size(inputs);
  resources->inputs = calloc(code->input_count + 1, sizeof(Py_buffer));
  code->inputs = resources->memory = calloc(code->input_count + 1, sizeof(void*) + 1);
  if (!resources->inputs || !code->inputs) return PyErr_NoMemory(), -1;
  for (long i = 0; i < code->input_count; i++, resources->input_count++) {
    if (PyObject_GetBuffer(PyTuple_GetItem(inputs, i), &resources->inputs[i], PyBUF_SIMPLE) < 0)
      return -1;
    code->inputs[i] = resources->inputs[i].buf;
  }
  return block_count * BLOCK_LENGTH / 8 * code->symbol_bits;
}

BINDING(encode_blocks) {
  PyObject* vectors;
  Code code;
  long length, message_size;
  PARSE("O!y*lliw*ll", &PyTuple_Type, &vectors, &views[0], &length, &code.stripe_count, &code.prime,
        &views[1], &code.start, &code.stop);
  REQUIRE((message_size = prepare_code(&code, &resources, vectors, length)) >= 0);
  REQUIRE(views[0].len == 4 * code.input_count * code.stripe_count && views[1].len == message_size);
  uint8_t* item_sizes = (uint8_t*)(code.inputs + code.input_count); /* prepare_code leaves room. */
  for (long i = 0; i < code.input_count; i++) {
    item_sizes[i] = resources.inputs[i].len == length ? 1 : 2;
    REQUIRE(resources.inputs[i].len == item_sizes[i] * length);
  }
  code.item_sizes = item_sizes;
  WITHOUT_GIL(kernels->encode_blocks(&code, views[1].buf));
  Py_RETURN_NONE;
}

BINDING(decode_blocks) {
  PyObject* messages;
  Code code;
  long message_size, failed_index;
  PARSE("O!y*liw*ll", &PyTuple_Type, &messages, &views[0], &code.stripe_count, &code.prime,
        &views[1], &code.start, &code.stop);
  REQUIRE((message_size = prepare_code(&code, &resources, messages, views[1].len / 2)) >= 0);
  REQUIRE(code.input_count > 0);
  code.row_count = views[0].len / 4 / code.input_count;
  REQUIRE(code.row_count >= code.stripe_count);
  for (long i = 0; i < code.input_count; i++) REQUIRE(resources.inputs[i].len == message_size);
  WITHOUT_GIL(failed_index = kernels->decode_blocks(&code, views[1].buf));
  return failed_index == OUT_OF_MEMORY ? PyErr_NoMemory() : PyLong_FromLong(failed_index);
}

BINDING(lift_residues) {
  int prime, accumulate;
  PARSE("y*z*w*ip", &views[0], &views[1], &views[2], &prime, &accumulate);
  long length = views[0].len / 2;
  REQUIRE(is_valid_prime(prime) && views[2].len == 4 * length);
  REQUIRE(!views[1].buf || views[1].len == 4 * length);
  WITHOUT_GIL(
      kernels->lift_residues(views[0].buf, views[1].buf, views[2].buf, length, prime, accumulate));
  Py_RETURN_NONE;
}

/* Return the number of segments in table, or -1 if one lies outside the given lengths. */
static long count_segments(const Py_buffer* table, long padded_length, long parameter_count) {
  long count = table->len / sizeof(Segment);
  for (const Segment* s = table->buf; s < (const Segment*)table->buf + count; s++)
    if (s->length < MIN_SEGMENT_LENGTH || s->length > MAX_SEGMENT_LENGTH ||
        s->length & (s->length - 1) || s->offset < 0 || s->offset % MIN_SEGMENT_LENGTH ||
        s->offset > padded_length - s->length || s->weight_count < 0 ||
        s->weight_count > s->length || s->weight_offset < 0 ||
        s->weight_offset > parameter_count - s->weight_count || s->row_length < 0 ||
        s->row_length > INT32_MAX || s->first_column < 0 || s->first_column > s->row_length)
      return -1;
  return count;
}

#define PARSE_SEGMENTS(padded_length, parameter_count)                            \
  const Segment* segments = views[0].buf;                                         \
  long segment_count = count_segments(&views[0], padded_length, parameter_count); \
  REQUIRE(segment_count >= 0)
#define FOR_EACH_SEGMENT(...) WITHOUT_GIL(for (long i = 0; i < segment_count; i++) { __VA_ARGS__; })

BINDING(compute_fingerprints) {
  int item_size;
  PARSE("y*y*iy*y*w*", &views[0], &views[1], &item_size, &views[2], &views[3], &views[4]);
  REQUIRE(item_size == 1 || item_size == 2 || item_size == 4);
  PARSE_SEGMENTS(views[1].len / item_size, LONG_MAX);
  REQUIRE(views[2].len == 2 * KEY_COUNT * KEY_LENGTH && views[3].len == 8 * MULTIPLIER_COUNT);
  REQUIRE(views[4].len == 8 * segment_count);
  const char* values = views[1].buf;
  uint64_t* fingerprints = views[4].buf;
  FOR_EACH_SEGMENT(fingerprints[i] = kernels->compute_fingerprint(
                       values + segments[i].offset * item_size, item_size, segments[i].length,
                       views[2].buf, views[3].buf));
  Py_RETURN_NONE;
}

BINDING(compute_digests) {
  PARSE("y*y*w*", &views[0], &views[1], &views[2]);
  const int64_t* bounds = views[1].buf;
  long count = views[1].len / 16, max_size = 0;
  REQUIRE(views[2].len == count * HASH_SIZE);
  for (const int64_t* row = bounds; row < bounds + 2 * count; row += 2) {
    REQUIRE(0 <= row[0] && row[0] <= row[1] && row[1] <= views[0].len);
    max_size = row[1] - row[0] > max_size ? row[1] - row[0] : max_size;
  }
  REQUIRE(max_size <= INT32_MAX);
  if (!(resources.memory = malloc((max_size / HASH_LEAF_SIZE + 1) * HASH_SIZE)))
    return PyErr_NoMemory();
  const uint8_t* data = views[0].buf;
  WITHOUT_GIL(for (long i = 0; i < count; i++, bounds += 2) {
    kernels->compute_digest(data + bounds[0], bounds[1] - bounds[0], resources.memory);
    memcpy((uint8_t*)views[2].buf + i * HASH_SIZE, resources.memory, HASH_SIZE);
  });
  Py_RETURN_NONE;
}

BINDING(measure_energies) {
  PARSE("y*y*w*", &views[0], &views[1], &views[2]);
  PARSE_SEGMENTS(views[1].len / 4, LONG_MAX);
  REQUIRE(views[2].len == 8 * segment_count);
  const int32_t* values = views[1].buf;
  double* energies = views[2].buf;
  FOR_EACH_SEGMENT(energies[i] =
                       kernels->measure_energy(values + segments[i].offset, segments[i].length));
  Py_RETURN_NONE;
}

/* The rotation's bindings start with the same arguments: table, signs and scales. */
#define PARSE_ROTATION(padded_length, parameter_count)                           \
  PARSE_SEGMENTS(padded_length, parameter_count);                                \
  REQUIRE(views[1].len == SIGN_TABLE_SIZE && views[2].len == 4 * segment_count); \
  const uint32_t* signs = views[1].buf;                                          \
  const float* scales = views[2].buf

/* Convert the tuple parts into resources->memory, and return their total length, or -1. */
static long get_gradient_parts(PyObject* parts, Resources* resources) {
  long count = PyTuple_Size(parts), length = 0;
  GradientPart* part = resources->memory = calloc(count + 1, sizeof(GradientPart));
  resources->inputs = calloc(count + 1, sizeof(Py_buffer));
  if (!resources->inputs || !part) return PyErr_NoMemory(), -1;
  resources->input_count = count;
  for (long i = 0; i < count; i++, length += part++->length) {
    PyObject* item = PyTuple_GetItem(parts, i);
    Py_buffer* view = &resources->inputs[i];
    if (PyTuple_Check(item)) {
      if (!get_factored_matrix(item, view, &part->factored)) return -1;
      part->length = part->factored.a.row_count * part->factored.column_count;
    } else {
      if (PyObject_GetBuffer(item, view, PyBUF_SIMPLE) < 0) return -1;
      part->values = view->buf, part->length = view->len / 4;
    }
  }
  return length;
}

BINDING(quantize_segments) {
  PyObject* parts;
  Quantization job;
  unsigned long long dither_seed;
  long parameter_count;
  PARSE("y*y*y*O!Kpw*iw*w*", &views[0], &views[1], &views[2], &PyTuple_Type, &parts, &dither_seed,
        &job.negate_dither, &views[4], &job.item_size, &views[5], &views[6]);
  REQUIRE(job.item_size == 1 || job.item_size == 2);
  REQUIRE((parameter_count = get_gradient_parts(parts, &resources)) >= 0);
  PARSE_ROTATION(views[4].len / job.item_size, parameter_count);
  REQUIRE(views[5].len == 4 * segment_count && views[6].len == 4 * segment_count);
  job.segments = segments, job.segment_count = segment_count;
  job.parts = resources.memory, job.part_count = resources.input_count;
  job.signs = signs, job.scales = scales, job.dither_seed = dither_seed;
  job.values = views[4].buf, job.energies = views[5].buf, job.peaks = views[6].buf;
  int status;
  WITHOUT_GIL(status = kernels->quantize_segments(&job));
  if (status == OUT_OF_MEMORY) return PyErr_NoMemory();
  Py_RETURN_NONE;
}

BINDING(dequantize_segments) {
  PARSE("y*y*y*y*w*", &views[0], &views[1], &views[2], &views[3], &views[4]);
  PARSE_ROTATION(views[3].len / 4, views[4].len / 4);
  ALLOCATE_SCRATCH();
  FOR_EACH_SEGMENT(kernels->dequantize_segment(&segments[i], views[3].buf, signs, scales[i],
                                               views[4].buf, resources.memory));
  Py_RETURN_NONE;
}

BINDING(locate_segments) {
  PARSE("y*y*w*", &views[0], &views[1], &views[2]);
  PARSE_SEGMENTS(LONG_MAX, LONG_MAX);
  REQUIRE(views[2].len == 8 * segment_count);
  Term term = {views[1].buf, views[1].len, 1};
  int64_t* ends = views[2].buf;
  int is_valid = 1;
  FOR_EACH_SEGMENT(if (!(is_valid = kernels->skip_values(&term, segments[i].length))) break;
                   ends[i] = views[1].len - term.size);
  return PyBool_FromLong(is_valid && term.size == 0);
}

BINDING(fingerprint_packed) {
  PARSE("y*y*y*y*w*", &views[0], &views[1], &views[2], &views[3], &views[4]);
  PARSE_SEGMENTS(LONG_MAX, LONG_MAX);
  REQUIRE(views[2].len == 2 * KEY_COUNT * KEY_LENGTH && views[3].len == 8 * MULTIPLIER_COUNT);
  REQUIRE(views[4].len == 8 * segment_count);
  ALLOCATE_SCRATCH();
  Term term = {views[1].buf, views[1].len, 1};
  uint64_t* fingerprints = views[4].buf;
  int is_valid = 1;
  FOR_EACH_SEGMENT(
      if (!(is_valid = kernels->add_terms(&term, 1, segments[i].length, resources.memory))) break;
      fingerprints[i] = kernels->compute_fingerprint(resources.memory, 4, segments[i].length,
                                                     views[2].buf, views[3].buf));
  REQUIRE(is_valid && term.size == 0);
  Py_RETURN_NONE;
}

/* Fill resources->terms from buffers and their rows of (read offset, is packed) in cursors. */
static int prepare_terms(Resources* resources, PyObject* buffers, const Py_buffer* cursors) {
  long count = PyTuple_Size(buffers);
  if (count == 0 || cursors->len != 16 * count) return 0;
  resources->inputs = calloc(count, sizeof(Py_buffer));
  resources->terms = calloc(count, sizeof(Term));
  if (!resources->inputs || !resources->terms) return PyErr_NoMemory(), 0;
  for (long i = 0; i < count; i++) {
    Py_buffer* view = &resources->inputs[i];
    if (PyObject_GetBuffer(PyTuple_GetItem(buffers, i), view, PyBUF_SIMPLE) < 0) return 0;
    resources->input_count++;
    const int64_t* cursor = (const int64_t*)cursors->buf + 2 * i;
    if (cursor[0] < 0 || cursor[0] > view->len) return 0;
    resources->terms[i] = (Term){(uint8_t*)view->buf + cursor[0], view->len - cursor[0], cursor[1]};
  }
  return 1;
}

/* Return whether formats has a valid row for each segment, within size bytes from start. */
static int check_formats(const Py_buffer* formats, const Segment* segments, long segment_count,
                         long start, long size) {
  if (formats->len != segment_count * (long)sizeof(UpdateFormat) || start < 0) return 0;
  for (long i = 0; i < segment_count; i++) {
    UpdateFormat format = ((const UpdateFormat*)formats->buf)[i];
    if ((format.bits != 2 && format.bits != 4 && format.bits != PRECISE_UPDATE_BITS) ||
        format.offset < start ||
        format.offset - start > size - get_update_size(segments[i].length, format.bits))
      return 0;
  }
  return 1;
}

BINDING(optimize_segments) {
  Optimizer optimizer;
  PyObject* terms;
  PARSE("y*y*y*O!w*y*y*py*y*w*w*w*w*w*y*w*y*", &views[0], &views[1], &views[2], &PyTuple_Type,
        &terms, &views[3], &views[11], &views[12], &optimizer.has_gate, &views[4], &views[5],
        &views[6], &views[7], &views[8], &views[9], &views[10], &views[13], &views[14], &views[15]);
  long block_count = 0, size = 0;
  PARSE_ROTATION(LONG_MAX, LONG_MAX);
  ALLOCATE_SCRATCH();
  REQUIRE(prepare_terms(&resources, terms, &views[3]));
  REQUIRE(segment_count > 0 && views[11].len == segment_count * (long)sizeof(SegmentStep));
  REQUIRE(!views[6].len || views[6].len == views[4].len);
  REQUIRE(!views[7].len || views[7].len == views[5].len);
  REQUIRE(views[8].len ? views[6].len : views[7].len || (optimizer.has_gate && !views[6].len));
  REQUIRE(check_formats(&views[12], segments, segment_count, 0, views[8].len ?: LONG_MAX));
  const SegmentStep* steps = views[11].buf;
  const UpdateFormat* formats = views[12].buf;
  optimizer.moment_count = optimizer.has_gate || steps[0].is_adam ? 2 : 1;
  optimizer.weights = views[4].buf, optimizer.moments = views[5].buf;
  optimizer.new_weights = views[6].len ? views[6].buf : NULL;
  optimizer.new_moments = views[7].len ? views[7].buf : NULL;
  optimizer.update = views[8].len ? views[8].buf : NULL;
  optimizer.factors = views[13].len ? views[13].buf : NULL;
  optimizer.signal = views[14].len ? views[14].buf : NULL;
  REQUIRE(views[15].len % sizeof(TensorStep) == 0);
  optimizer.tensor_steps = views[15].buf;
  optimizer.tensor_step_count = views[15].len / sizeof(TensorStep);
  long stop = optimizer.first_weight = segments[0].weight_offset;
  optimizer.first_value = segments[0].offset;
  for (long i = 0; i < segment_count; i++) {
    REQUIRE(segments[i].weight_offset == stop && (optimizer.moment_count == 2 || !steps[i].is_adam));
    REQUIRE(segments[i].offset == optimizer.first_value + block_count * BLOCK_LENGTH);
    block_count += segments[i].length / BLOCK_LENGTH, stop += segments[i].weight_count;
  }
  REQUIRE(views[4].len == 4 * (stop - optimizer.first_weight));
  REQUIRE(views[5].len >= 4 * optimizer.moment_count * block_count * BLOCK_LENGTH);
  REQUIRE(!views[13].len || views[13].len == 4 * (stop - optimizer.first_weight));
  REQUIRE(!views[14].len || views[14].len == 4 * (stop - optimizer.first_weight));
  REQUIRE(views[9].len == 8 * segment_count &&
          (!views[10].len || views[10].len >= block_count * MAX_PACKED_BLOCK_SIZE));
  double* square_sums = views[9].buf;
  uint8_t* packed_total = views[10].buf;
  void* total = resources.memory;
  int is_valid = 1;
  FOR_EACH_SEGMENT({
    long length = segments[i].length;
    if (!(is_valid = kernels->add_terms(resources.terms, resources.input_count, length, total)))
      break;
    if (views[10].len)
      size += kernels->pack_integers(total, 4, length / BLOCK_LENGTH, packed_total + size);
    square_sums[i] = kernels->optimize_segment(&segments[i], signs, scales[i], steps[i], formats[i],
                                               &optimizer, total);
  });
  for (long i = 0; i < resources.input_count; i++)
    ((int64_t*)views[3].buf)[2 * i] = resources.inputs[i].len - resources.terms[i].size;
  return PyLong_FromLong(is_valid ? size : -1);
}

/* Both directions of an update take: table, formats, chunk, source, destination and residuals. */
#define PARSE_UPDATE()                                                                          \
  PARSE_SEGMENTS(LONG_MAX, views[2].len / 4);                                                   \
  const UpdateFormat* formats = views[4].buf;                                                   \
  REQUIRE(segment_count > 0 && views[4].len >= (long)sizeof *formats);                          \
  long start = formats[0].offset, last = segment_count - 1;                                     \
  REQUIRE(check_formats(&views[4], segments, segment_count, start, views[1].len));              \
  long stop = formats[last].offset + get_update_size(segments[last].length, formats[last].bits); \
  REQUIRE(views[1].len == stop - start && views[3].len == views[2].len);                        \
  const uint8_t* chunk = views[1].buf

BINDING(update_segments) {
  PARSE("y*y*y*y*w*|w*", &views[0], &views[4], &views[1], &views[2], &views[3], &views[5]);
  PARSE_UPDATE();
  uint16_t *residuals = views[5].buf, *end = residuals;
  long block_count = 0;
  for (long i = 0; i < segment_count; i++) block_count += segments[i].length / BLOCK_LENGTH;
  REQUIRE(!residuals || views[5].len >= 2 * MAX_BLOCK_RESIDUAL_LENGTH * block_count);
  FOR_EACH_SEGMENT(end = kernels->update_segment(&segments[i], formats[i],
                                                 chunk + formats[i].offset - start, views[2].buf,
                                                 views[3].buf, end));
  return PyLong_FromLong(residuals ? end - residuals : 0);
}

BINDING(revert_segments) {
  PARSE("y*y*y*y*w*y*", &views[0], &views[4], &views[1], &views[2], &views[3], &views[5]);
  PARSE_UPDATE();
  const uint16_t *residuals = views[5].buf, *end = residuals + views[5].len / 2;
  FOR_EACH_SEGMENT(if (residuals) residuals = kernels->revert_segment(
                       &segments[i], formats[i], chunk + formats[i].offset - start, views[2].buf,
                       views[3].buf, residuals, end));
  REQUIRE(residuals == end);
  Py_RETURN_NONE;
}

BINDING(get_instruction_set) { return PyUnicode_FromString(instruction_set); }

/* Select the widest supported instruction set, or the one that GRADCODE_ISA names. */
static int select_kernels(void) {
  const char* requested = getenv("GRADCODE_ISA");
  struct {
    const char* name;
    const KernelTable* table;
    int is_supported;
  } choices[] = {
#ifdef __x86_64__
#define HAS(feature) __builtin_cpu_supports(feature)
#define HAS_AVX512 (HAS("avx512f") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl"))
      {"avx512vnni", &avx512vnni_kernels, HAS_AVX512 && HAS("avx512vnni")},
      {"avx512", &avx512_kernels, HAS_AVX512},
      {"avx2", &avx2_kernels, HAS("avx2") && HAS("fma") && HAS("bmi2")},
#endif
      {"scalar", &scalar_kernels, 1},
  };
  for (size_t i = 0; i < sizeof choices / sizeof *choices; i++)
    if (choices[i].is_supported &&
        (!requested || !*requested || !strcmp(requested, choices[i].name))) {
      kernels = choices[i].table, instruction_set = choices[i].name;
      return 1;
    }
  PyErr_Format(PyExc_ImportError,
               "GRADCODE_ISA = %s must be one of avx512vnni, avx512, avx2 and scalar "
               "that this CPU supports",
               requested);
  return 0;
}

#define METHOD(name) {#name, name, METH_VARARGS}
static PyMethodDef methods[] = {
    METHOD(multiply_matrices),
    METHOD(multiply_batches),
    METHOD(activate_lstm),
    METHOD(propagate_lstm),
    METHOD(convolve_planes),
    METHOD(correlate_planes),
    METHOD(activate_gru),
    METHOD(propagate_gru),
    METHOD(sum_row_squares),
    METHOD(rectify_rows),
    METHOD(multiply_float64),
    METHOD(find_level_starts),
    METHOD(encode_blocks),
    METHOD(decode_blocks),
    METHOD(lift_residues),
    METHOD(pack_integers),
    METHOD(unpack_integers),
    METHOD(measure_packed_prefix),
    METHOD(add_packed_vectors),
    METHOD(add_byte_multiple),
    METHOD(compute_digests),
    METHOD(measure_energies),
    METHOD(compute_fingerprints),
    METHOD(quantize_segments),
    METHOD(update_segments),
    METHOD(revert_segments),
    METHOD(dequantize_segments),
    METHOD(optimize_segments),
    METHOD(get_instruction_set),
    METHOD(multiply_int16),
    METHOD(locate_segments),
    METHOD(fingerprint_packed),
    METHOD(multiply_masked),
    METHOD(get_packed_sizes),
    METHOD(pack_sparse_tiles),
    METHOD(multiply_sparse),
    METHOD(pack_panels),
    METHOD(expand_bands),
    METHOD(get_packed_rows_size),
    METHOD(pack_rows),
    METHOD(measure_magnitudes),
    METHOD(pack_sample_groups),
    METHOD(multiply_masked_float),
    METHOD(round_screen_weights),
    METHOD(round_screen_samples),
    METHOD(screen_outputs),
    METHOD(find_row_minima),
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kernels", NULL, -1, methods};

PyMODINIT_FUNC PyInit_kernels(void) {
  PyObject* module = select_kernels() ? PyModule_Create(&definition) : NULL;
#define EXPORT(name) PyModule_AddIntMacro(module, name)
  if (module && (EXPORT(BLOCK_LENGTH) || EXPORT(MIN_SEGMENT_LENGTH) || EXPORT(MAX_SEGMENT_LENGTH) ||
                 EXPORT(SIGN_TABLE_SIZE) || EXPORT(PRECISE_UPDATE_BITS) ||
                 EXPORT(MAX_PACKED_BLOCK_SIZE) || EXPORT(KEY_COUNT) || EXPORT(KEY_LENGTH) ||
                 EXPORT(MULTIPLIER_COUNT) || EXPORT(SPARSE_TILE_ROWS) ||
                 EXPORT(SPARSE_FLOAT) || EXPORT(SPARSE_INT16) || EXPORT(SPARSE_FLOAT_FACTOR) ||
                 EXPORT(SCREEN_PANEL_COLUMNS) || EXPORT(SCREEN_SLACK_DIVISOR) ||
                 EXPORT(MAX_SCREEN_DEPTH) || EXPORT(SPARSE_FLOAT_DEEP) || EXPORT(DENSE_FACTOR) ||
                 EXPORT(MASKED_FLOAT_DEPTH) || EXPORT(MAX_BLOCK_RESIDUAL_LENGTH)))
    Py_CLEAR(module);
  return module;
}
