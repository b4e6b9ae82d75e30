# The baseline

The tag `baseline` marks the first commit that ran the main job end to end. Later versions are measured against it.
