# S16: a save came 22 s after an election (open)

- **Found by:** one fault run under load, with 10M parameters at version 81.
- **How it shows:** after both followers lost power, the first save came 22 s after the election.
- **Cause:** unknown; perhaps the restore from the last snapshot.
- **Test:** none. It was seen once.
