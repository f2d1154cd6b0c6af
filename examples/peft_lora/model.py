"""A LoRA on a pretrained language model. Needs: pip install peft."""

import peft
import transformers as hf

from gradcode.torch import Training


def create_model(base):
    tokenizer = hf.AutoTokenizer.from_pretrained(base, pad_token="<|endoftext|>")
    model = hf.AutoModelForCausalLM.from_pretrained(base).train()
    model = peft.get_peft_model(model, peft.LoraConfig(task_type="CAUSAL_LM", r=4))
    samples = [tokenizer(f"truck {i * 7919 % 9973}: {i % 34} pallets") for i in range(2000)]
    collate = hf.DataCollatorForLanguageModeling(tokenizer, mlm=False)
    return Training(model, None, samples[100:], samples[:100], collate_fn=collate)
