# A factory could not load a model with rotary embeddings

- **Found by:** an independent test of PyTorch models.
- **How it showed:** `from_pretrained` of a Llama failed with a mix of CPU and meta tensors.
- **Cause:** it builds the model on the meta device, and the replacement of `pow` made its scalar base a CPU tensor.
- **Fix:** an operator on a meta tensor is not replaced. Random operators still are, since their replacements advance
  the generator from which a stored job's factory draws its data.
- **Test:** `test_bfloat16_base_with_rotary_embeddings_is_exported_as_float32` in
  `tests/pytorch/test_pretrained_export.py`.
- **Cost:** none.
