# clients2-10: `train` and `prepare` overwrote another program's dataset.json

- **Found by:** independent test of the clients.
- **How it showed:** both commands exited 0, and the file was gone.
- **Cause:** a file that was no pointer counted as an absent one.
- **Fix:** they exit 2 unless the file is empty, is a pointer, or starts like one.
- **Test:** `cli/test_user_files.py::test_dataset_json_of_another_program_is_not_replaced`.
- **Cost:** a pointer whose first 31 bytes are damaged must be deleted before a new `prepare`.
