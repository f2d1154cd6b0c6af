#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>
#include <stdlib.h>
#include "kernels.h"

static const KernelTable *kernels = &scalar_kernels;
static const char *instruction_set = "scalar";

static int get_matrix(PyObject *object, int flags, Py_buffer *view, Matrix *matrix) {
  if (PyObject_GetBuffer(object, view, flags | PyBUF_STRIDES | PyBUF_FORMAT) < 0) return 0;
  if (view->ndim != 2 || strcmp(view->format, "f") || view->strides[0] % 4 || view->strides[1] % 4) {
    PyErr_SetString(PyExc_ValueError, "expected an aligned two-dimensional float32 array");
    return 0;
  }
  *matrix = (Matrix){view->buf, view->shape[0], view->shape[1], view->strides[0] / 4, view->strides[1] / 4};
  return 1;
}

static PyObject *multiply_matrices(PyObject *module, PyObject *arguments) {
  PyObject *a, *b, *output;
  Py_buffer views[4] = {0};
  Product p;
  if (!PyArg_ParseTuple(arguments, "OOOz*pp", &a, &b, &output, &views[3], &p.relu, &p.accumulate)) return NULL;
  p.bias = views[3].buf;
  if (get_matrix(a, 0, &views[0], &p.a) && get_matrix(b, 0, &views[1], &p.b) && get_matrix(output, PyBUF_WRITABLE, &views[2], &p.output)) {
    if (p.a.column_count != p.b.row_count || p.output.row_count != p.a.row_count || p.output.column_count != p.b.column_count || (p.output.column_stride != 1 && p.output.column_count > 1 && p.output.row_count) || (p.bias && views[3].len != 4 * p.b.column_count))
      PyErr_SetString(PyExc_ValueError, "the shapes of a, b, out and bias do not match");
    else {
      int status;
      Py_BEGIN_ALLOW_THREADS status = kernels->multiply_matrices(&p); Py_END_ALLOW_THREADS
      if (status < 0) PyErr_NoMemory();
    }
  }
  for (int i = 0; i < 4; i++) PyBuffer_Release(&views[i]);
  return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
static PyObject *get_instruction_set(PyObject *m, PyObject *a) { return PyUnicode_FromString(instruction_set); }
static PyMethodDef methods[] = {{"multiply_matrices", multiply_matrices, METH_VARARGS}, {"get_instruction_set", get_instruction_set, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kernels", NULL, -1, methods};
PyMODINIT_FUNC PyInit_kernels(void) {
#ifdef __x86_64__
  const char *name = getenv("GRADCODE_ISA");
  if (__builtin_cpu_supports("avx512bw") && (!name || !strcmp(name, "avx512"))) kernels = &avx512_kernels, instruction_set = "avx512";
  else if (__builtin_cpu_supports("avx2") && (!name || !strcmp(name, "avx2"))) kernels = &avx2_kernels, instruction_set = "avx2";
#endif
  return PyModule_Create(&definition);
}
