# K7: a URL was taken for a local path, and its password printed

- **Found by:** independent test of the clients.
- **How it showed:** `export --output-dir URL` wrote a directory named `sftp:`.
- **Cause:** `Path` collapses `://`, after which no redaction recognizes the URL.
- **Fix:** every option of type `Path`, and `Client`, refuses a URL with a masked message.
- **Test:** `test_url_in_place_of_a_local_path_is_refused` in `tests/cli/test_user_files.py`.
- **Cost:** None known.
