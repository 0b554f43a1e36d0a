# The formats and the vectors ended at version 5

**Found by** a model that read the documents as a client's author would. The case is `formats-page-has-no-rules-for-new-chains`.

New chains had version 6. The formats page said that they had 5, ended its tables there, and told verifiers to refuse a version that they lack. No vector had version 6.

Version 6 changed nothing that a verifier computes, so no vector failed, and only failing vectors led anyone to the page.

The page now has a row for each version, and the vectors are made for every version up to `LATEST_RULES`. `api::the_formats_page_and_the_vectors_have_the_newest_version` fails if the page, the vectors, the TypeScript client or the audit lag behind that constant.
