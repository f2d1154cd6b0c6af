/* Compiled once per instruction set, with KERNEL_TABLE defined as the name of the table. */
#include "kernels.h"
#include "matrix.h"

const KernelTable KERNEL_TABLE = {multiply_matrices};
