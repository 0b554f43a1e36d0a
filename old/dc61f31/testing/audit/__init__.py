"""An independent check of Tidewater's promises, written from the documents alone."""
