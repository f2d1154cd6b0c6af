/* The Python bindings of the matrix products. */
#pragma once
#include "binding.h"

static int get_matrix(PyObject* object, int flags, Py_buffer* view, Matrix* matrix) {
  if (PyObject_GetBuffer(object, view, flags | PyBUF_STRIDES | PyBUF_FORMAT) < 0) return 0;
  if (view->ndim != 2 || strcmp(view->format, "f") || view->strides[0] % 4 ||
      view->strides[1] % 4) {
    PyErr_SetString(PyExc_ValueError, "expected an aligned two-dimensional float32 array");
    return 0;
  }
  *matrix = (Matrix){view->buf, view->shape[0], view->shape[1], view->strides[0] / 4,
                     view->strides[1] / 4};
  return 1;
}

/* Return whether matrix has the shape of a @ b and contiguous rows. */
static int matches_product(Matrix matrix, Matrix a, Matrix b) {
  return matrix.row_count == a.row_count && matrix.column_count == b.column_count &&
         (matrix.column_stride == 1 || matrix.column_count <= 1 || matrix.row_count == 0);
}

BINDING(multiply_matrices) {
  PyObject *a, *b, *output;
  Product product;
  PARSE("OOOz*ppf", &a, &b, &output, &views[3], &product.relu, &product.accumulate,
        &product.multiplier);
  product.bias = views[3].buf;
  REQUIRE(get_matrix(a, 0, &views[0], &product.a) && get_matrix(b, 0, &views[1], &product.b));
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[2], &product.output));
  REQUIRE(product.a.column_count == product.b.row_count);
  REQUIRE(matches_product(product.output, product.a, product.b));
  REQUIRE(!product.bias || views[3].len == 4 * product.b.column_count);
  if (views[2].len == 0) Py_RETURN_NONE;
  int status;
  WITHOUT_GIL(status = kernels->multiply_matrices(&product));
  if (status == OUT_OF_MEMORY) return PyErr_NoMemory();
  Py_RETURN_NONE;
}

BINDING(multiply_int16) {
  PyObject *a, *b, *output, *addend, *mask;
  Int16Product product = {0};
  PARSE("OOOfOpO", &a, &b, &output, &product.multiplier, &addend, &product.relu, &mask);
  REQUIRE(get_matrix(a, 0, &views[0], &product.a) && get_matrix(b, 0, &views[1], &product.b));
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[2], &product.output));
  REQUIRE(product.a.column_count == product.b.row_count);
  REQUIRE(matches_product(product.output, product.a, product.b));
  REQUIRE(addend == Py_None || (get_matrix(addend, 0, &views[3], &product.addend) &&
                                matches_product(product.addend, product.a, product.b)));
  REQUIRE(mask == Py_None || (get_matrix(mask, 0, &views[4], &product.mask) &&
                              matches_product(product.mask, product.a, product.b)));
  if (views[2].len == 0) Py_RETURN_NONE;
  int status;
  WITHOUT_GIL(status = kernels->multiply_int16(&product));
  if (status == OUT_OF_MEMORY) return PyErr_NoMemory();
  Py_RETURN_NONE;
}

static int is_sparse_size(long size) {
  return 0 < size && size < 1 << 30 && size % SPARSE_UNIT == 0;
}

static long count_row_blocks(const PackedRows* a) {
  return divide_up(a->depth, get_int16_block_depth(a->depth));
}

/* In bytes, or -1 if the shape is invalid. */
static long get_rows_size(const PackedRows* a) {
  if (a->row_count <= 0 || a->row_count >= 1 << 30 || !is_sparse_size(a->depth)) return -1;
  long line_size = 2 * get_int16_block_depth(a->depth) + 4;
  return count_row_blocks(a) * round_up(a->row_count, 16) * line_size;
}

BINDING(get_packed_rows_size) {
  PackedRows a;
  if (!PyArg_ParseTuple(arguments, "ll", &a.row_count, &a.depth)) return NULL;
  REQUIRE(is_sparse_size(a.depth) && get_rows_size(&a) > 0);
  return Py_BuildValue("ll", count_row_blocks(&a), get_rows_size(&a));
}

BINDING(pack_rows) {
  PyObject* source;
  Matrix a;
  long start, stop;
  PARSE("Ow*ll", &source, &views[0], &start, &stop);
  REQUIRE(get_matrix(source, 0, &views[1], &a));
  PackedRows packed = {views[0].buf, a.row_count, a.column_count};
  REQUIRE(views[0].len == get_rows_size(&packed));
  REQUIRE(0 <= start && stop <= count_row_blocks(&packed));
  WITHOUT_GIL(kernels->pack_rows(a, &packed, start, stop));
  Py_RETURN_NONE;
}

BINDING(multiply_masked) {
  PyObject *b, *output, *mask;
  MaskedProduct product;
  PARSE("y*OOfO", &views[0], &b, &output, &product.multiplier, &mask);
  REQUIRE(get_matrix(b, 0, &views[1], &product.b) && product.b.row_stride == 1);
  REQUIRE(is_sparse_size(product.b.column_count));
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[2], &product.output));
  REQUIRE(get_matrix(mask, 0, &views[3], &product.mask));
  REQUIRE(matches_product(product.output, product.mask, product.b));
  REQUIRE(matches_product(product.mask, product.output, product.b));
  product.a = (PackedRows){views[0].buf, product.output.row_count, product.b.row_count};
  REQUIRE(views[0].len == get_rows_size(&product.a));
  int status;
  WITHOUT_GIL(status = kernels->multiply_masked(&product));
  if (status == OUT_OF_MEMORY) return PyErr_NoMemory();
  Py_RETURN_NONE;
}

static int has_valid_shape(const SparseMatrix* a) {
  return 0 < a->row_count && a->row_count < 1 << 30 && 0 < a->depth && a->depth < 1 << 30 &&
         (a->format == SPARSE_INT16 ||
          (is_float_product_format(a->format) && is_sparse_size(a->depth)) ||
          (a->format == SPARSE_FLOAT_FACTOR && is_sparse_size(a->row_count)));
}

static long get_sparse_size(const SparseMatrix* a) {
  return count_sparse_tiles(a) * get_sparse_tile_size(a);
}

static long count_panels(long column_count) {
  return divide_up(column_count, SPARSE_PANEL_COLUMNS);
}

static long get_panels_size(const SparseMatrix* a, long column_count) {
  return count_panels(column_count) * count_sparse_blocks(a) * get_panel_size(a);
}

BINDING(get_packed_sizes) {
  SparseMatrix a;
  long column_count;
  if (!PyArg_ParseTuple(arguments, "llil", &a.row_count, &a.depth, &a.format, &column_count))
    return NULL;
  REQUIRE(has_valid_shape(&a) && is_sparse_size(column_count));
  return Py_BuildValue("lll", count_sparse_tiles(&a), get_sparse_size(&a),
                       get_panels_size(&a, column_count));
}

BINDING(pack_sparse_tiles) {
  PyObject* source;
  Matrix a;
  SparseMatrix packed;
  long start, stop;
  PARSE("Oiw*ll", &source, &packed.format, &views[0], &start, &stop);
  REQUIRE(get_matrix(source, 0, &views[1], &a));
  REQUIRE(!is_float_product_format(packed.format) || a.column_stride == 1);
  REQUIRE(packed.format != SPARSE_FLOAT_FACTOR || a.row_stride == 1);
  packed.data = views[0].buf, packed.row_count = a.row_count, packed.depth = a.column_count;
  REQUIRE(has_valid_shape(&packed) && views[0].len == get_sparse_size(&packed));
  REQUIRE(0 <= start && stop <= count_sparse_tiles(&packed));
  WITHOUT_GIL(kernels->pack_sparse_tiles(a, &packed, start, stop));
  Py_RETURN_NONE;
}

BINDING(multiply_sparse) {
  PyObject *b, *output, *addend;
  SparseProduct product;
  PARSE("y*iOOO", &views[0], &product.a.format, &b, &output, &addend);
  REQUIRE(product.a.format != SPARSE_FLOAT_FACTOR);
  REQUIRE(get_matrix(b, 0, &views[1], &product.b) && is_sparse_size(product.b.column_count));
  REQUIRE(is_sparse_size(product.b.row_count));
  REQUIRE(product.b.row_stride == 1 || product.b.column_stride == 1);
  REQUIRE(get_matrix(output, PyBUF_WRITABLE, &views[2], &product.output));
  REQUIRE(get_matrix(addend, 0, &views[3], &product.addend));
  REQUIRE(matches_product(product.output, product.addend, product.b));
  REQUIRE(matches_product(product.addend, product.output, product.b));
  product.a.data = views[0].buf;
  product.a.row_count = product.output.row_count, product.a.depth = product.b.row_count;
  REQUIRE(has_valid_shape(&product.a) && views[0].len == get_sparse_size(&product.a));
  int has_dense_bits;
  WITHOUT_GIL(has_dense_bits = kernels->multiply_sparse(&product));
  return has_dense_bits == OUT_OF_MEMORY ? PyErr_NoMemory() : PyBool_FromLong(has_dense_bits);
}

/* Convert a FactoredMatrix of sparse.py. view holds its tiles and then its panels. */
static int get_factored_matrix(PyObject* object, Py_buffer* view, FactoredMatrix* matrix) {
  SparseMatrix* a = &matrix->a;
  PyObject* data;
  if (!PyArg_ParseTuple(object, "Olllpi", &data, &a->row_count, &a->depth, &matrix->column_count,
                        &matrix->is_transposed, &a->format) ||
      is_float_product_format(a->format) || PyObject_GetBuffer(data, view, PyBUF_WRITABLE) < 0)
    return 0;
  if (!is_sparse_size(a->row_count) || !is_sparse_size(matrix->column_count)) return 0;
  if (a->format == DENSE_FACTOR) {
    if (a->depth <= 0 || a->depth >= 1 << 28 || matrix->is_transposed) return 0;
    a->data = view->buf, matrix->panels = a->data + 4 * a->depth * a->row_count;
    return view->len == 4 * a->depth * (a->row_count + matrix->column_count);
  }
  if (!has_valid_shape(a)) return 0;
  a->data = view->buf, matrix->panels = a->data + get_sparse_size(a);
  return view->len == get_sparse_size(a) + get_panels_size(a, matrix->column_count);
}

BINDING(measure_magnitudes) {
  PyObject* source;
  Matrix a;
  MagnitudeRange range;
  PARSE("O", &source);
  REQUIRE(get_matrix(source, 0, &views[0], &a) && a.column_stride == 1);
  WITHOUT_GIL(range = kernels->measure_magnitudes(a));
  return Py_BuildValue("ff", range.min_nonzero, range.max);
}

BINDING(pack_panels) {
  PyObject *source, *factored;
  Matrix b;
  FactoredMatrix matrix;
  long start, stop;
  PARSE("OOll", &source, &factored, &start, &stop);
  REQUIRE(get_matrix(source, 0, &views[0], &b) &&
          get_factored_matrix(factored, &views[1], &matrix));
  REQUIRE(b.row_count == matrix.a.depth && b.column_count == matrix.column_count);
  REQUIRE(b.column_stride == 1 && matrix.a.format != DENSE_FACTOR);
  REQUIRE(0 <= start && stop <= count_panels(b.column_count));
  WITHOUT_GIL(kernels->pack_panels(b, &matrix, start, stop));
  Py_RETURN_NONE;
}

BINDING(expand_bands) {
  PyObject* factored;
  FactoredMatrix matrix;
  long start, stop;
  PARSE("Ow*ll", &factored, &views[0], &start, &stop);
  REQUIRE(get_factored_matrix(factored, &views[1], &matrix));
  REQUIRE(views[0].len == 4 * matrix.a.row_count * matrix.column_count);
  REQUIRE(0 <= start && stop <= divide_up(get_factored_row_count(&matrix), SPARSE_TILE_ROWS));
  int status;
  WITHOUT_GIL(status = kernels->expand_bands(&matrix, views[0].buf, start, stop));
  if (status == OUT_OF_MEMORY) return PyErr_NoMemory();
  Py_RETURN_NONE;
}
