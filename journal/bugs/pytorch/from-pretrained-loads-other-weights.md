# `from_pretrained` loaded an export with other weights

- **Found by:** independent tests of PyTorch models.
- **How it showed:** after `add_adapter`, or with `model.omit_frozen_parameters`, it initialized layers at random. It
  rounded the fine-tuning of a bfloat16 base. Reading the code showed more: a base layer that was trained beside a LoRA
  was lost, and a replaced head was random.
- **Cause:** the export wrote the module's `config.json` or the adapter, and assumed that this described the trained
  model.
- **Fix:** `add_adapter` gives an adapter's files, which also hold each tensor that differs from the factory's. The
  config has float32. The export loads it with `from_pretrained`, and omits it if a layer or a tensor differs,
  or the outputs on a training batch do: with an edited `LayerNorm.eps`, equal layers and tensors gave logits 0.024 apart. A comparison
  of the layers' attributes would also reject harmless edits, such as a new `pad_token_id`.
  `save_pretrained` is not used for a transformers model: it refuses generation configs that load, and would write a
  second `model.safetensors`.
  A new job may not ship a `config.json` that would have the same effect.
- **Test:** `test_export_of_an_adapter_gives_the_trained_logits`,
  `test_from_pretrained_fails_if_it_would_build_another_model` and
  `test_bfloat16_base_with_rotary_embeddings_is_exported_as_float32` in `tests/pytorch/test_pretrained_export.py`.
- **Cost:** an export holds a second copy of a transformers model for that check, and runs three forward passes. Each load of a model with an adapter
  hashes its base.
- **Regression of the comparison of outputs:** labels that only the user's `loss_function` accepts made the loaded model raise, and the
  export lost its config. Both models are then compared without labels (`test_edit_that_keeps_the_function_keeps_the_config`).
